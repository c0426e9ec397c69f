"""Starting, supervising and stopping the node processes of one machine."""
