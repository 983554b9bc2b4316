export const formatNumber = (value) => Math.round(value).toLocaleString("en-US");

export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

export const formatPercent = (part, total) => `${Number(((100 * part) / total).toFixed(1))}%`;

export const formatTime = (timeMs) => new Date(timeMs).toISOString().slice(11, 19);

export const formatDateTime = (timeMs) => new Date(timeMs).toISOString().replace("T", " ").replace(/\..*/, " UTC");

export const formatCode = (code) => code.replaceAll("_", " ");

export const abbreviateHash = (text) => `${text.slice(0, 8)}…${text.slice(-8)}`;

export function formatDuration(durationMs) {
  const [unitMs, unit] = [[86_400_000, "d"], [3_600_000, "h"], [60_000, "min"], [1000, "s"]].find(([size]) => durationMs >= size) ?? [];
  return unit ? `${Number((durationMs / unitMs).toPrecision(3))} ${unit}` : `${Math.round(durationMs)} ms`;
}

/** Groups digits as text: an amount can exceed the precision of a number. */
export function formatAmount({ amount, asset }) {
  return `${amount.replace(/^\d+/, (digits) => BigInt(digits).toLocaleString("en-US"))} ${asset}`;
}

/** Escapes characters that are invisible, resemble a space or reorder text, and the backslash itself. */
export const escapeInvisible = (text) =>
  text.replace(/(?! )[\\\p{C}\p{Z}\p{Default_Ignorable_Code_Point}]/gu, (character) => {
    const digits = character.codePointAt(0).toString(16).padStart(4, "0");
    return character === "\\" ? "\\\\" : digits.length > 4 ? `\\u{${digits}}` : `\\u${digits}`;
  });

export function formatProposer(block) {
  if (block.proposer_index === null) return "none (leaderless round)";
  return block.proposer_operator || `validator ${block.proposer_index} of an earlier set`;
}
