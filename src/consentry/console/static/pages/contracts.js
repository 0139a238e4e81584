import { CONTRACT_COLUMNS } from "../components/contract-columns.js";
import { createField, createForm } from "../components/forms.js";
import { createEmptyState } from "../components/notices.js";
import { createPagedTable } from "../components/tables.js";
import { createBadge, createPageHeader, createSubtext } from "../components/widgets.js";
import { tags } from "../core/dom.js";
import { encodePath } from "../core/http.js";
import { openRoute } from "../core/router.js";
import { session } from "../core/session.js";

const { button, div, input } = tags;

function describeAuthors({ state, decided_by, revoked_by }) {
  const authors = decided_by.join(", ");
  if (revoked_by) return `By ${revoked_by}${authors && `; approved by ${authors}`}`;
  if (state === "pending") return authors && `Approved so far by ${authors}`;
  return authors && `${["approved", "rejected"].includes(state) ? "By" : "Approved by"} ${authors}`;
}

export async function renderPage({ signal }) {
  const lookupForm = createForm(
    ({ id }) => openRoute(encodePath`#/contracts/${id.trim()}`),
    div(
      { class: "filters" },
      createField("Contract id", input({ name: "id", required: true })),
      button("Open"),
    ),
  );
  return [
    createPageHeader(
      "Contracts",
      `Every contract that ${session.member} was asked to approve, newest first.`,
      lookupForm,
    ),
    await createPagedTable({
      path: "contracts",
      columns: [
        ...CONTRACT_COLUMNS,
        ["Decision", (info) => [createBadge(info.state), createSubtext(describeAuthors(info))]],
      ],
      emptyState: createEmptyState(
        "No contracts",
        "Proposals that involve this member appear here.",
      ),
      signal,
    }),
  ];
}
