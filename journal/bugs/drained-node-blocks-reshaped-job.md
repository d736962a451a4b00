# A retry waited for a drained node although it fitted on the others

- **Found** by the independent tester of the job queue: one node of five was drained, another died, and the retry of `-n 4` stayed queued.
- **Cause.** The queue decided on a new shape with the drained nodes included.
- **Fix.** If a death is why the job does not fit the undrained nodes, it is spread over those first. A drain alone still changes no shape.
- **Test.** The reproducer `operator/drained_node_blocks_reshaped_job`.
- **Cost.** Up to two more fit checks for a job that does not fit the undrained nodes.
