// Syntax colours for SQL, Python and YAML. They are cosmetic: the text is always shown in full.

import { tags } from "../core/dom.js";

const { div, pre, span } = tags;

const SQL_KEYWORDS =
  "all and anti as asc asof between by case cast cross date desc distinct else end except exists " +
  "false filter from full group having ilike in inner intersect interval is join lateral left like " +
  "limit not null offset on or order outer over partition qualify recursive right select semi then " +
  "timestamp true union using values when where window with";
const PYTHON_KEYWORDS =
  "False None True and as assert break class continue def del elif else except finally for from " +
  "global if import in is lambda not or pass raise return try while with yield";

function createPattern(comment, string, keyword, flags = "") {
  const tokens = `(?<comment>${comment})|(?<string>${string})|(?<keyword>${keyword})`;
  return new RegExp(`${tokens}|(?<literal>\\$\\w+|\\b\\d[\\d._]*\\b)`, `g${flags}`);
}

const createWordPattern = (words) => `\\b(?:${words.replaceAll(" ", "|")})\\b`;
const QUOTED_TEXT = `'[^']*'?|"[^"]*"?`;
const PATTERNS = {
  sql: createPattern("--.*", QUOTED_TEXT, createWordPattern(SQL_KEYWORDS), "i"),
  python: createPattern("#.*", QUOTED_TEXT, createWordPattern(PYTHON_KEYWORDS)),
  yaml: createPattern("(?<!\\S)#.*", QUOTED_TEXT, "\\b\\w+(?=:(?: |$))"),
};

function highlightLine(line, pattern) {
  const nodes = [];
  let end = 0;
  for (const match of line.matchAll(pattern)) {
    const kind = Object.keys(match.groups).find((name) => match.groups[name] !== undefined);
    nodes.push(line.slice(end, match.index), span({ class: `token-${kind}` }, match[0]));
    end = match.index + match[0].length;
  }
  return [nodes, line.slice(end)];
}

export function createCodeLines(text, language) {
  return text
    .split("\n")
    .map((line) => div({ class: "line" }, highlightLine(line, PATTERNS[language])));
}

export function createCodeBlock(text, language) {
  return pre({ class: "code" }, createCodeLines(text.trimEnd(), language));
}
