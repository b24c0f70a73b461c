package vfs

// depthLimit bounds the nesting of directories. Each change of a file costs time and
// memory in proportion to its depth, and a recursive program holds a path for each level.
const depthLimit = 64

func (n *Node) getDepth() (depth int) {
	for ; n.parent != nil; n = n.parent {
		depth++
	}
	return depth
}

// exceedsLevels reports whether n and the directories below it need more than levelCount levels.
func (n *Node) exceedsLevels(levelCount int) bool {
	if !n.IsDirectory() {
		return false
	}
	for _, child := range n.children {
		if child != nil && levelCount > 0 && child.exceedsLevels(levelCount-1) {
			return true
		}
	}
	return levelCount <= 0
}

// exceedsDepthLimit reports whether node, which may be new, is too deep a tree for an entry of directory.
func exceedsDepthLimit(node, directory *Node) bool {
	depth := directory.getDepth()
	return (node.parent == nil || depth >= node.getDepth()) && node.exceedsLevels(depthLimit-depth)
}
