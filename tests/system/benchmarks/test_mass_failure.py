from harness import BUILD_DIRECTORY


def test_survivors_report_their_times(banyan):
    program = BUILD_DIRECTORY / "bin/mass-failure"
    result = banyan.run_job("--local-nodes", 20, "--ppn", 2, program, 75, 1).assert_failure(125)
    assert result.stdout.startswith("10 survivors: deaths known at ")
