# Leaving release 0.4 behind

**The problem.** 0.5 asked for the cluster version in some forty places, and each "no" was a way to lose data that 0.5 had mended. Deleting them means that nothing may run under version 0.4.
Yet the folders of every release must still open, and they all say 0.4. A node must therefore tell a stopped old cluster, which it may raise, from a running one, which may still want to go back.

| option | outcome |
| --- | --- |
| Refuse such folders, and ask for a stop at 0.5 | Not built: the owner of an old folder would need two releases. |
| Raise the version whenever a leader of 0.6 is elected | Not built: one controller of 0.6, rolled in by mistake, would raise a cluster that runs 0.5 and has not finished. |
| Go by the handshake, which refuses 0.4 | Not enough. It admits 0.5 whatever the cluster version is, and a refused node has opened its data by then. |
| Raise straight to 0.6 | Not built: it would take away the way back to 0.5, and the operator's word. |
| **Ask the peers what they run, and hold the other roles** | Chosen. |

**The rule.** Only a controller opens data of too old a version. Before it proposes anything, a new leader asks every registered node for its build. If one is older it halts, and otherwise it raises the version
to 0.5. The other roles start only with a catalog, and no node takes one of version 0.4. A node whose controllers run 0.4 leaves before it has touched its folder.

A node that is silent for 3 s counts as stopped, since a cluster must open with a dead node. So a cluster whose old nodes are all paused or cut off from a majority of new controllers is raised, and those nodes then have to be upgraded.

**What stayed.** Three checks in the controllers' commands looked like gates, but also kept them from changing the replay of logs from before 0.4. They now ask whether the command is such a one. The checks in the binder stayed too,
since a generated column is bound under the version that made it. The tablets' tests had been running under version 0.4 without saying so, since their servers had no catalog.

**Views.** 0.4 did not record the table of a `regclass` literal. Only a gateway can bind a view, so the controllers cannot migrate it. A pass at the upgrade would miss the views that a later restore brings. But the name means the
same table until that is renamed or dropped, so the gateway records it just before either. The controllers add the source only if the view is still the one that was bound. The time zone of a function of 0.4 was never stored, so nothing can bring it back.
