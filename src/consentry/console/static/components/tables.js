// Tables of records. A column is `[heading, createCell(item), className]`.

import { setChildren, tags } from "../core/dom.js";
import { formatNames, formatNumber } from "../core/format.js";
import { createLiveView } from "../core/polling.js";
import { callApi } from "../core/session.js";
import { createNotice } from "./notices.js";

const { button, div, span, table, tbody, td, th, thead, tr } = tags;

const PAGE_SIZE = 50;

/** The frame is focusable so that a keyboard can scroll a wide table. */
export function createTableFrame(headingCells, rows) {
  return div({ class: "table-frame", tabindex: 0 }, table(thead(tr(headingCells)), tbody(rows)));
}

export function createTable(columns, items) {
  return createTableFrame(
    columns.map(([heading, , className]) => th({ scope: "col", class: className }, heading)),
    items.map((item) =>
      tr(columns.map(([, createCell, className]) => td({ class: className }, createCell(item)))),
    ),
  );
}

/** Return previous and next buttons, which call `move(-1)` and `move(1)`. Call `update` on it. */
export function createPager(move) {
  const range = span({ class: "muted", role: "status" });
  const previousButton = button({ onclick: () => move(-1) }, "Previous");
  const nextButton = button({ onclick: () => move(1) }, "Next");
  const element = div({ class: "row end" }, range, previousButton, nextButton);
  function update(offset, itemCount, hasNext, totalCount) {
    const total = totalCount === undefined ? "" : ` of ${formatNumber(totalCount)}`;
    setChildren(
      range,
      itemCount > 0 && `${formatNumber(offset + 1)}–${formatNumber(offset + itemCount)}${total}`,
    );
    previousButton.disabled = offset === 0;
    nextButton.disabled = !hasNext;
    element.hidden = offset === 0 && !hasNext;
  }
  return Object.assign(element, { update });
}

/** Follow `next_cursor` until a page is full, since a search can return fewer items than asked. */
async function fetchFullPage(path, query, cursor, signal) {
  const items = [];
  const members = new Set();
  do {
    const limit = PAGE_SIZE - items.length;
    const page = await callApi("GET", path, { query: { ...query, cursor, limit }, signal });
    items.push(...page.items);
    page.unavailable_members?.forEach((member) => members.add(member));
    cursor = page.next_cursor;
  } while (cursor !== null && items.length < PAGE_SIZE);
  return { items, next_cursor: cursor, unavailable_members: [...members] };
}

/** Show the API list at `path`. `getDelaySeconds(items, loadSeconds)` enables automatic reloads. */
export async function createPagedTable({
  path,
  query,
  columns,
  emptyState,
  signal,
  getDelaySeconds = () => null,
  onLoad,
}) {
  const cursors = [null]; // The cursor of each page up to the next one
  let pageIndex = 0;
  let loadSeconds = 0;
  const pager = createPager((step) => {
    if (cursors[pageIndex + step] === undefined) return;
    pageIndex += step;
    view.refresh();
  });

  async function loadPage() {
    const index = pageIndex;
    const startedAt = performance.now();
    const page = await fetchFullPage(path, query, cursors[index], signal);
    loadSeconds = (performance.now() - startedAt) / 1000;
    if (page.items.length === 0 && page.next_cursor === null && index > 0) {
      pageIndex = index - 1; // The items of this page are gone, but the list may have others.
      return loadPage();
    }
    await onLoad?.(page.items);
    cursors[index + 1] = page.next_cursor ?? undefined;
    pager.update(index * PAGE_SIZE, page.items.length, page.next_cursor !== null);
    return page;
  }

  const render = ({ items, unavailable_members: members }) => [
    createUnavailableNotice(members),
    items.length ? createTable(columns, items) : emptyState,
  ];
  const view = await createLiveView({
    load: loadPage,
    render,
    getDelaySeconds: (page) => getDelaySeconds(page.items, loadSeconds),
    signal,
  });
  return [view, pager];
}

/** Show `items` one page at a time. */
export function createLocalPagedTable(columns, items) {
  const content = div();
  let offset = 0;
  function showPage(step) {
    offset += step * PAGE_SIZE;
    const pageItems = items.slice(offset, offset + PAGE_SIZE);
    setChildren(content, createTable(columns, pageItems));
    pager.update(offset, pageItems.length, offset + PAGE_SIZE < items.length, items.length);
  }
  const pager = createPager(showPage);
  showPage(0);
  return [content, pager];
}

export function createUnavailableNotice(members) {
  const text = `No answer from ${formatNames(members, 8)}.`;
  return members.length > 0 && createNotice("warning", "This list is incomplete.", text);
}
