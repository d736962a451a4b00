# Fence subjects collide

Found by the independent tester of the clients, before any release. Tests: `client/fence_subjects_collide.sh`, `FenceSubjectTest`.

A PMIx fence and a libbanyan fence over different sets shared their state: early success, a hang or a crash. The interface was the seed
of XXH3, which for short inputs is equivalent to changing the input. It is now a bit of the subject.

**Cost.** One bit of the hash.
