// Updates the document in place, because replacing or moving a node clears a selection in it.

/** An element's `data-key` identifies it among its siblings; otherwise its index does.
 * @type {(node: any, index: number) => string} */
const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? index}`;

/** Replaces only the text before the common suffix, so that a selected command stays selected.
 * @type {(node: Text, text: string) => void} */
function patchText(node, text) {
  let suffixLength = 0;
  while (suffixLength < text.length && node.data.at(-1 - suffixLength) === text.at(-1 - suffixLength)) suffixLength++;
  node.replaceData(0, node.length - suffixLength, text.slice(0, text.length - suffixLength));
}

/** @type {(node: any, target: any) => void} */
function patchNode(node, target) {
  if (node.isEqualNode(target)) return;
  if (node instanceof Text) return patchText(node, target.data);
  for (const name of node.getAttributeNames()) {
    if (!target.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of target.attributes) node.setAttribute(name, value);
  patchChildren(node, [...target.childNodes]);
}

/** Makes the children of `parent` equal to `targets`. @type {(parent: Element, targets: Node[]) => void} */
export function patchChildren(parent, targets) {
  const targetKeys = new Set(targets.map(getKey));
  const keptNodes = new Map();
  [...parent.childNodes].forEach((node, index) => {
    const key = getKey(node, index);
    if (targetKeys.has(key)) keptNodes.set(key, node);
    else node.remove();
  });
  let next = parent.firstChild;
  targets.forEach((target, index) => {
    const node = keptNodes.get(getKey(target, index)) ?? target;
    if (node === next) next = node.nextSibling;
    else parent.insertBefore(node, next);
    if (node !== target) patchNode(node, target);
  });
}
