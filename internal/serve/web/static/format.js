// Text forms of numbers and times. \u00a0 is a non-breaking space.

/** Formats a missing value as a dash. */
export function formatNumber(value, fractionDigits = 0) {
  if (value === null || value === undefined) return "–";
  return value.toLocaleString("en-US", { minimumFractionDigits: fractionDigits, maximumFractionDigits: fractionDigits });
}

/** Formats a value with two significant digits, so that a small one does not read as zero. */
export function formatSignificant(value) {
  return value > 0 && value < 1e-6 ? value.toExponential(1) : value.toLocaleString("en-US", { maximumSignificantDigits: 2 });
}

/** Turns the text of a value into the statement about the network that an entry of a finding's bounds allows. */
export function applyBound(bound, text) {
  return { at_most: `at\u00a0most ${text}`, at_least: `at\u00a0least ${text}`, map_only: `${text} (map\u00a0only)` }[bound] ?? text;
}

export function formatMilliseconds(value) {
  return `${formatNumber(value, 1)}\u00a0ms`;
}

export function formatSize(bytes) {
  return bytes < 1e6 ? `${formatNumber(bytes / 1e3, 1)}\u00a0kB` : `${formatNumber(bytes / 1e6, 1)}\u00a0MB`;
}

export function formatBounds(delay) {
  return `${formatNumber(delay.lower, 1)}\u00a0to\u00a0${formatNumber(delay.upper, 1)}`;
}

/** Formats an {estimate, lower, upper} in milliseconds. */
export function formatInterval(interval, bound) {
  if (!interval) return "–";
  return applyBound(bound, bound === "at_most"
    ? `${formatMilliseconds(interval.upper)} (${formatNumber(interval.estimate, 1)}\u00a0over mapped links)`
    : `${formatMilliseconds(interval.estimate)} (${formatBounds(interval)})`);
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
  return formatSeconds(Math.round((new Date(endTime) - new Date(startTime)) / 1000));
}

export function formatSeconds(seconds) {
  return seconds < 60 ? `${seconds} s` : `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
}
