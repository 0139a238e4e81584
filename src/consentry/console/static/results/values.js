// Decodes Arrow and formats its values. Integers, decimals and times never pass through a double.

import {
  batchType,
  interval,
  IntervalUnit,
  Precision,
  tableFromIPC,
  Type,
} from "../vendor/flechette-2.8.1.js";

const NUMERIC_TYPES = new Set([Type.Int, Type.Float, Type.Decimal]);
const TEMPORAL_TYPES = new Set([Type.Date, Type.Time, Type.Timestamp, Type.Duration]);
const TEXT_TYPES = new Set([Type.Utf8, Type.LargeUtf8, Type.Utf8View]);
const MILLISECONDS_PER_DAY = 86_400_000;
const SECONDS_PER_DAY = 86_400n;
const TICKS_PER_SECOND = [1n, 1000n, 1_000_000n, 1_000_000_000n]; // By Arrow time unit
const DAYS_PER_400_YEARS = 146_097; // The period of the Gregorian calendar
// DuckDB stores `infinity` as the largest value of the type.
const INFINITE_DAYS = 2 ** 31 - 1;
const INFINITE_TICKS = 2n ** 63n - 1n;

// The decoder returns an interval's nanoseconds as a double, and throws beyond 104 days.
batchType(interval(IntervalUnit.MONTH_DAY_NANO)).prototype.value = function (index) {
  const view = new DataView(this.values.buffer, this.values.byteOffset + 16 * index);
  return [view.getInt32(0, true), view.getInt32(4, true), view.getBigInt64(8, true)];
};

export function decodeTable(messages) {
  return tableFromIPC(messages, { useBigInt: true, useBigIntTimestamp: true, useDecimalInt: true });
}

export function isNumeric(type) {
  return NUMERIC_TYPES.has(type.typeId);
}

/** Return whether the formatted values of `type` consist of characters that this module chose. */
export function isFixedFormat(type) {
  return isNumeric(type) || TEMPORAL_TYPES.has(type.typeId) || type.typeId === Type.Bool;
}

export function isSortable(type) {
  return isFixedFormat(type) || TEXT_TYPES.has((type.dictionary ?? type).typeId);
}

function formatDecimal(integer, scale) {
  if (scale <= 0) return String(BigInt(integer) * 10n ** BigInt(-scale));
  const digits = String(integer < 0 ? -integer : integer).padStart(scale + 1, "0");
  return `${integer < 0 ? "-" : ""}${digits.slice(0, -scale)}.${digits.slice(-scale)}`;
}

/** Return the shortest text that identifies a 32-bit float: 0.1, not 0.10000000149011612. */
function formatSingleFloat(value) {
  for (let precision = 1; precision <= 9; precision++) {
    const candidate = Number(value.toPrecision(precision));
    if (Math.fround(candidate) === value) return String(candidate);
  }
  return String(value);
}

function formatDate(days) {
  if (Math.abs(days) === INFINITE_DAYS) return days < 0 ? "-infinity" : "infinity";
  // Shifting by whole calendar periods keeps any date within the range of `Date`.
  const periodCount = Math.floor(days / DAYS_PER_400_YEARS);
  const date = new Date((days - periodCount * DAYS_PER_400_YEARS) * MILLISECONDS_PER_DAY);
  const year = date.getUTCFullYear() + 400 * periodCount;
  const monthAndDay = `${padDigits(date.getUTCMonth() + 1)}-${padDigits(date.getUTCDate())}`;
  return `${year < 0 ? "-" : ""}${padDigits(Math.abs(year), 4)}-${monthAndDay}`;
}

function padDigits(integer, digitCount = 2) {
  return String(integer).padStart(digitCount, "0");
}

/** `unit` is an Arrow time unit: a tick is 1000^-unit seconds. */
function formatClock(ticks, unit) {
  if (ticks < 0n) return `-${formatClock(-ticks, unit)}`;
  const seconds = ticks / TICKS_PER_SECOND[unit];
  const fraction = Number(ticks % TICKS_PER_SECOND[unit]);
  const secondOfHour = Number(seconds % 3600n);
  const minutes = Math.floor(secondOfHour / 60);
  const clock = `${padDigits(seconds / 3600n)}:${padDigits(minutes)}:${padDigits(secondOfHour % 60)}`;
  return fraction ? `${clock}.${padDigits(fraction, 3 * unit)}` : clock;
}

function formatTimestamp(ticks, { unit, timezone }) {
  if (ticks === INFINITE_TICKS || ticks === -INFINITE_TICKS)
    return ticks < 0 ? "-infinity" : "infinity";
  const ticksPerDay = SECONDS_PER_DAY * TICKS_PER_SECOND[unit];
  const timeOfDay = ((ticks % ticksPerDay) + ticksPerDay) % ticksPerDay;
  const days = Number((ticks - timeOfDay) / ticksPerDay);
  return `${formatDate(days)} ${formatClock(timeOfDay, unit)}${timezone ? "Z" : ""}`;
}

function formatInterval(value, unit) {
  if (unit === IntervalUnit.YEAR_MONTH) return `${value} months`;
  const [months, days, nanoseconds] =
    unit === IntervalUnit.DAY_TIME ? [0, value[0], value[1] * 1e6] : value;
  return [months && `${months} months`, days && `${days} days`, formatClock(BigInt(nanoseconds), 3)]
    .filter(Boolean)
    .join(" ");
}

/** Format an item of a list, map or struct as JSON. */
function formatNested(value, type) {
  if (value === null) return "null";
  const text = formatValue(value, type);
  const isBare = isNumeric(type) || type.typeId === Type.Bool || type.children !== undefined;
  return isBare ? text : JSON.stringify(text);
}

/** Return the text of a decoded value of `type`, or null for NULL. */
export function formatValue(value, type) {
  if (value === null) return null;
  switch (type.typeId) {
    case Type.Decimal:
      return formatDecimal(value, type.scale);
    case Type.Float:
      if (Object.is(value, -0)) return "-0";
      return type.precision === Precision.SINGLE ? formatSingleFloat(value) : String(value);
    case Type.Date:
      return formatDate(Math.round(value / MILLISECONDS_PER_DAY));
    case Type.Time:
    case Type.Duration:
      return formatClock(BigInt(value), type.unit);
    case Type.Timestamp:
      return formatTimestamp(value, type);
    case Type.Interval:
      return formatInterval(value, type.unit);
    case Type.Dictionary:
      return formatValue(value, type.dictionary);
    case Type.Binary:
    case Type.LargeBinary:
    case Type.FixedSizeBinary:
    case Type.BinaryView:
      return Array.from(value, (byte) => byte.toString(16).padStart(2, "0")).join("");
    case Type.List:
    case Type.LargeList:
    case Type.FixedSizeList:
    case Type.ListView:
    case Type.LargeListView:
      return `[${Array.from(value, (item) => formatNested(item, type.children[0].type)).join(", ")}]`;
    case Type.Struct:
      // The decoder assigns the fields to a plain object, which drops one of this name.
      if (type.children.some((field) => field.name === "__proto__"))
        throw new Error("The console cannot format a struct field named __proto__. Rename it.");
      return `{${type.children.map((field) => `${JSON.stringify(field.name)}: ${formatNested(value[field.name], field.type)}`).join(", ")}}`;
    case Type.Map: {
      const [keyType, itemType] = type.children[0].type.children.map((field) => field.type);
      return `{${value.map(([key, item]) => `${formatNested(key, keyType)}: ${formatNested(item, itemType)}`).join(", ")}}`;
    }
    case Type.Union:
    case Type.RunEndEncoded:
      // The decoder drops the member's type, without which a decimal would lose its scale.
      throw new Error(
        "The console cannot format a UNION or run-end encoded column. Download the result as Arrow, or cast the column.",
      );
    default:
      return String(value);
  }
}
