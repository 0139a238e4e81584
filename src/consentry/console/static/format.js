// Formats times, sizes and counts for display.

export function formatTime(unixSeconds) {
  return `${new Date(unixSeconds * 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

export function formatNumber(count) {
  return count.toLocaleString("en-US");
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount) {
  if (byteCount == null) return "";
  const exponent = Math.min(Math.floor(Math.log10(byteCount || 1) / 3), 4);
  const value = (byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0);
  return `${value} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

export function formatLabel(identifier) {
  return identifier.replaceAll("_", " ");
}
