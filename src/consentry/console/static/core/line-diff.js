// Compares two texts line by line.

const COMPARISON_COUNT_MAX = 25_000_000;

/** Return whether keeping `first[i]` for later matches more lines than keeping `second[j]`. */
function compareSuffixes(first, second) {
  if (first.length * second.length > COMPARISON_COUNT_MAX) return () => false;
  // The length of the longest common subsequence of each pair of suffixes
  const lengths = [...first, null].map(() => new Uint16Array(second.length + 1));
  for (let i = first.length - 1; i >= 0; i--) {
    for (let j = second.length - 1; j >= 0; j--) {
      lengths[i][j] =
        first[i] === second[j]
          ? lengths[i + 1][j + 1] + 1
          : Math.max(lengths[i + 1][j], lengths[i][j + 1]);
    }
  }
  return (i, j) => lengths[i][j + 1] > lengths[i + 1][j];
}

/** Return the removed (-) and added (+) lines. Each run starts with its line number in `second`. */
export function listChangedLines(first, second) {
  const isAdded = compareSuffixes(first, second);
  const changes = [];
  for (let i = 0, j = 0, isInRun = false; i < first.length || j < second.length;) {
    if (first[i] === second[j]) {
      [i, j, isInRun] = [i + 1, j + 1, false];
      continue;
    }
    if (!isInRun) changes.push(`# At line ${j + 1}`);
    isInRun = true;
    if (i === first.length || (j < second.length && isAdded(i, j)))
      changes.push(`+ ${second[j++]}`);
    else changes.push(`- ${first[i++]}`);
  }
  return changes;
}
