import slowdown
from cost_table import Cost
from cpu_scheduler import Task
from slowdown import CpuTicks, SlowdownMeter


def test_task_gets_more_cpus_on_a_slow_machine(tmp_path):
    task = Task("task", [], {}, tmp_path / "log", min_cpu_count=2, cost=Cost(10, load=0.9))
    assert [task.get_cpu_count(factor) for factor in (1, 2, 2.5, 100)] == [2, 4, 8, 8]


def test_steal_time_counts_until_enough_intervals_had_none(monkeypatch):
    samples = iter(CpuTicks(busy=100 * index, stolen=150 * bool(index)) for index in range(100))
    monkeypatch.setattr(slowdown, "read_cpu_ticks", lambda: next(samples))
    monkeypatch.setattr(slowdown, "MIN_STEAL_INTERVAL_S", 0)
    meter = SlowdownMeter()
    factors = [meter.measure_slowdown() for _ in range(slowdown.STEAL_INTERVAL_COUNT + 1)]
    assert factors == [2.5] * slowdown.STEAL_INTERVAL_COUNT + [1]


def test_slowdown_is_the_median_ratio_of_cpu_times(monkeypatch):
    monkeypatch.setattr(slowdown, "read_cpu_ticks", lambda: CpuTicks(busy=0, stolen=0))
    meter = SlowdownMeter()
    for cpu_time_s in (20, 25, 30, 500):
        meter.add_task(cpu_time_s, expected_cpu_time_s=10)
    assert meter.measure_slowdown() == 2.5
