import { createActionButton, openFormDialog } from "../components/forms.js";
import { createEmptyState } from "../components/notices.js";
import { createPagedTable } from "../components/tables.js";
import { createBadge, createPageHeader, createTime } from "../components/widgets.js";
import { tags } from "../core/dom.js";
import { formatBytes } from "../core/format.js";
import { callApi, hasRole, session } from "../core/session.js";

const { code, p } = tags;

export async function renderPage({ signal }) {
  const confirmEviction = async ({ object_id, byte_count, requester }) =>
    openFormDialog({
      title: "Evict this object",
      content: p(
        `This deletes ${formatBytes(byte_count)} of ${requester || "an unknown requester"}. An evicted result cannot be fetched.`,
      ),
      submitLabel: "Evict",
      submit: () =>
        callApi("POST", "hosted/evict", { body: { object_ids: [object_id] } }).then(table[0].refresh),
    });
  const mayEvict = hasRole("admin") || hasRole("officer");
  const table = await createPagedTable({
    path: "hosted",
    columns: [
      ["Requester", (item) => item.requester, "wide"],
      ["Kind", (item) => createBadge(item.kind)],
      ["Contract", (item) => code(item.contract_id.slice(0, 10))],
      ["Size", (item) => formatBytes(item.byte_count), "number"],
      ["Expires", (item) => createTime(item.expires_at)],
      ["Action", (item) => mayEvict && createActionButton("Evict…", () => confirmEviction(item))],
    ],
    emptyState: createEmptyState("No hosted objects", "We store nothing as an escrow."),
    signal,
  });
  return [
    createPageHeader("Hosted", `What ${session.member} stores as an escrow, largest first.`),
    table,
  ];
}
