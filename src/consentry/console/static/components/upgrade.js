// The member's protocol version, each node's release, and the form that finalizes an upgrade.

import { tags } from "../core/dom.js";
import { createLiveView } from "../core/polling.js";
import { callApi, hasRole } from "../core/session.js";
import { createActionButton, openFormDialog } from "./forms.js";
import { createCard, createSubtext } from "./widgets.js";

const { div, li, p, strong, ul } = tags;

function openConfirmation({ active_version: activeVersion, target_version: version }, onChange) {
  openFormDialog({
    title: "Finalize the upgrade",
    content: [
      p(`This changes the active version from ${activeVersion} to ${version}.`),
      p(
        "The member then accepts that version's contract terms and writes its formats, " +
          "and no node can return to the previous release.",
      ),
    ],
    submitLabel: "Finalize",
    submit: () => callApi("POST", "upgrade/finalize", { body: { version } }).then(onChange),
  });
}

function createNodeItem({ node, release, versions }) {
  const range = [...new Set(versions ?? [])].join(" to ");
  return li(strong(node), release ? `: release ${release}, version ${range}` : ": no answer");
}

function renderStatus(status, onChange) {
  return createCard(
    "Versions",
    p(`The active protocol version is ${status.active_version}.`),
    ul(status.nodes.map(createNodeItem)),
    status.next_step !== "" && p(`Next step: ${status.next_step}`),
    status.can_roll_back && createSubtext("Each node can still return to the previous release."),
    status.can_finalize &&
      hasRole("admin") &&
      p(createActionButton("Finalize the upgrade", async () => openConfirmation(status, onChange))),
  );
}

/** The card loads in the background: it needs a majority, and the rest of the page does not. */
export function createUpgradeCard(signal) {
  const element = div();
  const view = createLiveView({
    load: () => callApi("GET", "upgrade", { signal }),
    render: (status) => renderStatus(status, async () => (await view).refresh()),
    getDelaySeconds: () => 5,
    signal,
  });
  view.then((content) => element.append(content)).catch(() => null);
  return element;
}
