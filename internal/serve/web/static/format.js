// Text forms of numbers and times. \u00a0 is a non-breaking space.

/** Formats a missing value as a dash. */
export function formatNumber(value, fractionDigits = 0) {
  if (value === null || value === undefined) return "–";
  return value.toLocaleString("en-US", { minimumFractionDigits: fractionDigits, maximumFractionDigits: fractionDigits });
}

export function formatMilliseconds(value) {
  return `${formatNumber(value, 1)}\u00a0ms`;
}

export function formatBounds(delay) {
  return `${formatNumber(delay.lower, 1)}\u00a0to\u00a0${formatNumber(delay.upper, 1)}`;
}

/** Formats an {estimate, lower, upper} in milliseconds. */
export function formatInterval(interval) {
  return interval ? `${formatMilliseconds(interval.estimate)} (${formatBounds(interval)})` : "–";
}

export function formatPercent(share, fractionDigits = 0) {
  return share === null ? "–" : `${formatNumber(100 * share, fractionDigits)}%`;
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Formats an RFC 3339 time as a UTC date and time. */
export function formatTime(time) {
  return `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

export function formatDuration(startTime, endTime) {
  const seconds = Math.round((new Date(endTime) - new Date(startTime)) / 1000);
  return seconds < 60 ? `${seconds} s` : `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
}
