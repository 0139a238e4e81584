"""Rewrites the names in a statement. The planner edits the author's text, so they matter."""

import re

_SPELLINGS = {
    "": 8,
    "unqualified columns": 2,
    "tables without aliases": 2,
    "unnamed items": 2,
    "upper case": 0.5,
    "CTE named like a table": 0.5,
    "nested WITH": 0.5,
}


def respell_statement(expressions, sql):
    """The meaning may change too. DuckDB refuses the result if a name has become ambiguous."""
    match expressions.choose("spelling", _SPELLINGS):
        case "unqualified columns":
            for alias in sorted(set(re.findall(r"\bt\d+\b", sql))):
                if expressions.draw(0.7):
                    sql = re.sub(rf'\b{alias}\.(?=")', "", sql)
        case "tables without aliases":
            for schema, table, alias in re.findall(r"(\w+)\.(\w+) AS (t\d+)\b", sql):
                qualifier = expressions.random.choice([table, f"{schema}.{table}"])
                sql = re.sub(rf" AS {alias}\b", "", sql)
                sql = re.sub(rf'\b{alias}(?=\.")', qualifier, sql)
                sql = re.sub(rf"\b{alias}\b", table, sql)
        case "unnamed items" if "¦" not in sql:  # The reference's other text gives other names
            for name in re.findall(r" AS (c\d+)\b", sql):
                if len(re.findall(rf"\b{name}\b", sql)) == 1:
                    sql = re.sub(rf" AS {name}\b", "", sql)
        case "upper case":
            sql = re.sub(
                r"(?<![$\w'])(bank_\d+|alliance|t\d+|step\d+)\b", lambda m: m[0].upper(), sql
            )
            sql = re.sub(r'(?<=\.)"[a-z_]+"', lambda match: match[0].upper(), sql)
        case "CTE named like a table":
            label, table = re.search(r"\bstep\d+", sql), re.search(r"\b(facts|lookups)_\d+", sql)
            if label and table:
                sql = re.sub(rf"\b{label[0]}\b", table[0], sql)
        case "nested WITH":
            sql = f"FROM ({sql})"
    return sql
