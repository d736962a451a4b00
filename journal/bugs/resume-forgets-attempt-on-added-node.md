# After a resume, a retry returned to the repaired host on which it had failed

- **Found** by a tester.
- **Cause.** A host's nth node became its nth node, and dead ones counted, so a replacement became none.
- **Fix.** The index wraps around the host's new nodes.
- **Test.** The reproducer `queue_store/resume_forgets_attempt_on_added_node`.
