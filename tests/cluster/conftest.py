"""Fixtures for tests with real node processes. Each cluster has its own loopback address."""

import pytest

pytest.register_assert_rewrite("support")

from support.cluster import Cluster, run_kestrel  # noqa: E402


@pytest.fixture(params=["udp", "shm"])
def transport(request):
    return request.param


@pytest.fixture
def init_cluster(request, tmp_path):
    """Return a function that initializes a cluster, whose nodes are killed after the test.

    `settings` are "section.key=value" strings, and `options` are further arguments of
    `cluster init`. A test that uses the `transport` fixture runs once on each transport.
    """
    clusters = []

    def create_cluster(*settings, options=()):
        directory = tmp_path / f"cluster-{len(clusters)}"
        if "transport" in request.fixturenames:
            settings += (f"transport={request.getfixturevalue('transport')}",)
        if "--hosts" not in options:
            options = ["--random-loopback", *options]
        run_kestrel("cluster", "init", directory, *options,
                    *(f"--set={setting}" for setting in settings))
        clusters.append(Cluster(directory))
        return clusters[-1]

    yield create_cluster
    for cluster in clusters:
        cluster.run_command("down", "--force")


@pytest.fixture
def start_cluster(init_cluster):
    """Like `init_cluster`, but the returned cluster is running and healthy."""
    def create_running_cluster(*settings, **keyword_arguments):
        cluster = init_cluster(*settings, **keyword_arguments)
        cluster.start_nodes()
        return cluster

    return create_running_cluster
