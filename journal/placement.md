# Placement

## Problem

Wukong starts a new executor for each surplus task. A fixed pool cannot, so 1,000 workers with no
global view must keep 80% of 8,000 slots busy without making any run wait.

## The model

A discrete-event model with no CPU cost, transfers or failures (1,000 x 8 slots, 15,000 tasks/s,
three seeds) chose the first design.

| Policy | Queue order | p50 slowdown | p99 slowdown | Peer messages/task |
|---|---|---|---|---|
| Zero-cost central scheduler | deadline | 1.00 | 1.18-1.24 | |
| Local first, surplus to random workers | deadline | 2.4-3.3 | 12.6-15.2 | 0.4 |
| Tree | deadline | 2.3-3.0 | 5.4-8.3 | 0.1 |
| Tree, forward | deadline | 1.15-1.57 | 3.0-4.3 | 0.2 |
| Tree, forward, pull | FIFO | 1.01-1.07 | 1.77-1.79 | 1.4 |
| Tree, forward, pull | deadline | 1.00-1.02 | 1.29-1.51 | 1.5 |
