// Elements that several pages share.

import { path, request, sleep } from "./api.js";
import { createElement as h, setChildren } from "./dom.js";
import { formatLabel } from "./format.js";

const PAGE_SIZE = 50;
const TONES = {
  success: ["ready", "approved", "approve", "acknowledged"],
  warning: ["pending", "pending_approval", "review", "recorded", "recovering", "degraded"],
  danger: ["refused", "rejected", "reject", "revoked", "no_quorum", "storage_error", "unreachable"],
  info: ["running", "release", "delivery"],
};

export function createBadge(state) {
  const tone = Object.keys(TONES).find((name) => TONES[name].includes(state)) ?? "neutral";
  return h(`span.badge.${tone}`, formatLabel(state));
}

export function createHeading(title, subtitle, ...actions) {
  const text = h("div", h("h1", title), subtitle && h("p.muted", subtitle));
  return h("header.heading", text, h("div.actions", actions));
}

export function createCard(title, ...children) {
  return h("section.card", title && h("h2", title), children);
}

export function createNotice(tone, ...children) {
  return h(`div.notice.${tone}`, { role: tone === "danger" ? "alert" : "status" }, children);
}

export function createError(error) {
  if (error.name === "AbortError") return null;
  const { reason, member } = error.info ?? {};
  const prefix = reason && `Refused${member ? ` by ${member}` : ""}: ${formatLabel(reason)}. `;
  return createNotice("danger", prefix && h("strong", prefix), error.message);
}

export function createChips(names) {
  return h(
    "span.chips",
    names.map((name) => h("code.chip", name)),
  );
}

export function createContractLink(contractId, title) {
  const label = title || h("code", contractId.slice(0, 12));
  return h("a", { href: path`#/contracts/${contractId}` }, label);
}

/** A definition list of the entries of `fields` that have a value. */
export function createFields(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value);
  return h(
    "dl",
    entries.map(([name, value]) => [h("dt", name), h("dd", value)]),
  );
}

export function createField(label, input, hint) {
  return h("label.field", h("span", label), input, hint && h("small.muted", hint));
}

export function createSelect(name, values) {
  const options = values.map((value) => h("option", { value }, formatLabel(value) || "any"));
  return h("select", { name }, options);
}

/** `columns` maps each header to a function from an item to its cell. */
export function createTable(columns, items, emptyText) {
  if (!items.length) return h("p.empty", emptyText);
  const header = h(
    "tr",
    Object.keys(columns).map((name) => h("th", name)),
  );
  const rows = items.map((item) =>
    h(
      "tr",
      Object.values(columns).map((get) => h("td", get(item))),
    ),
  );
  return h("div.scroll", h("table", h("thead", header), h("tbody", rows)));
}

/** Disable `button` while `action` runs, and show its failure in `output`. */
async function runAction(button, output, action) {
  button.disabled = true;
  setChildren(output);
  try {
    await action();
  } catch (error) {
    setChildren(output, createError(error));
  } finally {
    button.disabled = false;
  }
}

export function createButton(selector, label, output, action) {
  const button = h(selector, { type: "button" }, label);
  button.onclick = () => runAction(button, output, action);
  return button;
}

/** A form that calls `action(values, submitter)`, and shows its failure in `output`. */
export function createForm(output, action, ...children) {
  const form = h("form", children);
  form.onsubmit = (event) => {
    event.preventDefault();
    const values = Object.fromEntries(new FormData(form));
    runAction(event.submitter, output, () => action(values, event.submitter));
  };
  return form;
}

/** Call `update` repeatedly until it returns true or `signal` aborts. Failures go to `output`. */
export async function poll(signal, intervalMilliseconds, output, update) {
  for (let isDone = false; !isDone;) {
    await sleep(intervalMilliseconds);
    if (signal.aborted) return;
    if (document.hidden) continue;
    try {
      isDone = await update();
      setChildren(output);
    } catch (error) {
      setChildren(output, createError(error));
    }
  }
}

/** A table over a paginated list. With `refreshMilliseconds`, its first page stays current. */
export async function createPagedTable(
  url,
  { columns, emptyText, query, signal, refreshMilliseconds },
) {
  const [content, output] = [h("div"), h("div")];
  const cursors = [null]; // Of each page up to the shown one
  let shownText = "";

  async function showPage(pageCursors) {
    const pageQuery = { ...query, limit: PAGE_SIZE, cursor: pageCursors.at(-1) };
    const page = await request("GET", url, { query: pageQuery, signal });
    // An unchanged page keeps its elements, and with them the focus and the selection.
    if (JSON.stringify(page) === shownText) return;
    shownText = JSON.stringify(page);
    cursors.splice(0, Infinity, ...pageCursors);
    const createPageButton = (label, target) =>
      createButton("button", label, output, () => showPage(target));
    setChildren(
      content,
      createTable(columns, page.items, cursors.length > 1 ? "No more entries." : emptyText),
      h(
        "div.actions",
        cursors.length > 1 && createPageButton("Previous page", cursors.slice(0, -1)),
        page.next_cursor && createPageButton("Next page", [...cursors, page.next_cursor]),
      ),
    );
  }

  await showPage([null]);
  if (refreshMilliseconds) {
    poll(signal, refreshMilliseconds, output, async () => {
      if (cursors.length === 1) await showPage([null]);
    });
  }
  return h("div", output, content);
}
