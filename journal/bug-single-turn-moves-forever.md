# Nodes with few slots moved a turn without end

**Found by** the simulator, in seed 810013275, where a turn got a new buddy every 200 ms.

**How it showed.** Without any fault, engines with one to three slots kept replacing the buddies of running turns. Each move wrote to etcd and could copy the whole context. One turn on six nodes with one slot reached epoch 62 in 6 s.

**Cause.** An owner relieves a full buddy that backs over twice an even share of its slots. With few slots and many partners, a single turn exceeds that share, on the next buddy too.

**Fix.** That rule applies only to a buddy with at least two of the owner's turns. The target has under an even share, so each such move now leaves it with fewer turns than the buddy had.

**Cost.** None that we know of.

**Test.** `TestSingleTurnKeepsItsBuddy`. In 360 simulated clusters with 1 to 8 slots, 3 to 10 nodes, one or two buddies and several racks and loads, 38 still moved turns 4 s after the last request. None does now.
