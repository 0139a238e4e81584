import { request, session } from "../api.js";
import {
  createBadge,
  createButton,
  createCard,
  createFields,
  createHeading,
  createTable,
  poll,
} from "../components.js";
import { createElement as h, setChildren } from "../dom.js";
import { formatBytes, formatTime } from "../format.js";

const REFRESH_MILLISECONDS = 5000;

export async function renderHealth({ signal }) {
  const [content, output] = [h("div"), h("div")];
  const refresh = async (query) => {
    setChildren(content, createHealthView(await request("GET", "/health", { query, signal })));
  };
  await refresh();
  poll(signal, REFRESH_MILLISECONDS, output, refresh);
  return [
    createHeading(
      "Health",
      "As this node sees it. It suspects only nodes that it has called; a probe calls them all.",
      createButton("button", "Probe all nodes", output, () => refresh({ probe_peers: true })),
    ),
    output,
    content,
  ];
}

function createHealthView(health) {
  const getRank = (peer) =>
    peer.member === session.member ? Infinity : peer.suspected_nodes.length;
  const peers = health.peers.toSorted((left, right) => getRank(right) - getRank(left));
  const columns = {
    Member: (peer) => [
      peer.member,
      peer.member === session.member && h("span.badge.info", "your bank"),
    ],
    Nodes: createNodeIndicators,
    State: (peer) => createBadge(getPeerState(peer)),
  };
  return [
    createCard(
      [`Node ${health.node}`, createBadge(health.state)],
      createFields({
        Problem: health.message,
        Address: health.url,
        "Free disk space": formatBytes(health.disk_free_bytes),
        "Certificate expires":
          health.certificate_expires_at && formatTime(health.certificate_expires_at),
      }),
    ),
    createCard("Members", createTable(columns, peers)),
  ];
}

function getPeerState({ node_count: nodeCount, suspected_nodes: suspected }) {
  if (2 * suspected.length > nodeCount) return "no_quorum";
  return suspected.length ? "degraded" : "no_known_fault";
}

function createNodeIndicators({ node_count: nodeCount, suspected_nodes: suspected }) {
  const createIndicator = (_, index) =>
    suspected.includes(index)
      ? h("span.badge.danger", `${index}: no answer`)
      : h("span.badge.success", index);
  return h("span.chips", Array.from({ length: nodeCount }, createIndicator));
}
