// Text forms of numbers and times.

export function formatNumber(value, fractionDigits = 0) {
  if (value === null) return "undefined";
  return value.toLocaleString("en-US", { minimumFractionDigits: fractionDigits, maximumFractionDigits: fractionDigits });
}

export function formatMilliseconds(value) {
  return `${formatNumber(value, 1)} ms`;
}

export function formatBounds(delay) {
  return `${formatNumber(delay.lower, 1)} – ${formatNumber(delay.upper, 1)}`;
}

/** Formats an RFC 3339 time as a UTC date and time. */
export function formatTime(time) {
  return new Date(time).toISOString().slice(0, 19).replace("T", " ");
}

export function formatDuration(startTime, endTime) {
  const seconds = Math.round((new Date(endTime) - new Date(startTime)) / 1000);
  return seconds < 60 ? `${seconds} s` : `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
}
