// The datasets and flows that a flow reads, directly or through other flows.

import { fetchJson } from "./api.js";
import { createPageFragment, createSvgElement } from "./elements.js";

const CHARACTER_WIDTH = 7.3;
const NODE_PADDING = 10;
const NODE_HEIGHT = 26;
const ROW_HEIGHT = 30;
const COLUMN_GAP = 60;

/** Returns the nodes {label, page, id, inputs, level}. A dataset's level is 0. */
export async function fetchGraph(definition) {
  const nodeByLabel = new Map();

  function fetchInput(name, upstream) {
    const label = upstream?.reference ?? name;
    if (!nodeByLabel.has(label)) {
      const node = upstream
        ? fetchJson(["runs", upstream.run_id, "flow"]).then((flow) =>
            createFlowNode({ label, page: "runs", id: upstream.run_id }, flow),
          )
        : { label, page: "datasets", id: name, inputs: [], level: 0 };
      nodeByLabel.set(label, node);
    }
    return nodeByLabel.get(label);
  }

  async function createFlowNode(node, flow) {
    const upstreams = new Map(Object.entries(flow.upstreams));
    const inputs = await Promise.all(
      flow.inputs.map((name) => fetchInput(name, upstreams.get(name))),
    );
    return { ...node, inputs, level: 1 + Math.max(0, ...inputs.map((input) => input.level)) };
  }

  const root = await createFlowNode({ label: "this flow" }, definition);
  return [...(await Promise.all(nodeByLabel.values())), root];
}

/** Draws one column for each level. Each node has its own row, so that no edge passes behind one. */
export function drawGraph(nodes) {
  const boxes = new Map();
  const columns = Map.groupBy(nodes, (node) => node.level);
  let x = 1;
  for (let level = 0; columns.has(level); level++) {
    const column = columns.get(level);
    const labelLength = Math.max(...column.map((node) => node.label.length));
    const width = 2 * NODE_PADDING + CHARACTER_WIDTH * labelLength;
    for (const node of column) boxes.set(node, { x, y: 1 + boxes.size * ROW_HEIGHT, width });
    x += width + COLUMN_GAP;
  }
  return createSvgElement(
    "svg",
    { class: "graph", width: x, height: boxes.size * ROW_HEIGHT },
    nodes.map((node) => node.inputs.map((input) => drawEdge(boxes.get(input), boxes.get(node)))),
    nodes.map((node) => drawNode(node, boxes.get(node))),
  );
}

function drawEdge(source, target) {
  const [startY, endY] = [source.y + NODE_HEIGHT / 2, target.y + NODE_HEIGHT / 2];
  const controlX = target.x - COLUMN_GAP / 2;
  const line = `M${source.x + source.width} ${startY}H${target.x - COLUMN_GAP}`;
  const curve = `C${controlX} ${startY} ${controlX} ${endY} ${target.x} ${endY}`;
  return createSvgElement("path", { d: `${line}${curve}m-6 -4l6 4l-6 4` });
}

function drawNode({ label, page, id }, { x, y, width }) {
  return createSvgElement(
    "a",
    page ? { href: createPageFragment(page, id) } : {},
    createSvgElement("rect", {
      x,
      y,
      width,
      height: NODE_HEIGHT,
      rx: page === "datasets" ? 0 : 13,
    }),
    createSvgElement("text", { x: x + NODE_PADDING, y: y + NODE_HEIGHT / 2 }, label),
  );
}
