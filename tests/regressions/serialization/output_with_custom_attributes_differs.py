# case: shared_dict
# case: proxy
"""N274: an output loses the `__dict__` that `__new__` shares, and a proxy with a lock is refused.

With --control, each instance has its own `__dict__`, and the proxy holds no lock.
"""

from _cases import run_programs

PROGRAMS = {
    "shared_dict": """
        class Settings:
            shared_state = {}
            def __new__(cls):
                instance = super().__new__(cls)
                instance.__dict__ = {} if IS_CONTROL else cls.shared_state
                return instance
        def create_settings():
            return Settings()
        def update_gain(settings):
            settings.gain = 2
            return dict(vars(Settings()))
        node = caravel.task(update_gain).bind(caravel.task(create_settings).bind())
        got = get_call_outcome(lambda: client.submit(node).result(TIMEOUT_S))
        report_case("N274 shared __dict__", update_gain(create_settings()), got, allows_refusal=False)
    """,
    "proxy": """
        import threading
        class Scene:
            def __init__(self):
                self.name = "scene-17"
        class SynchronizedProxy:
            def __init__(self, target):
                self.target, self.lock = target, None if IS_CONTROL else threading.Lock()
            def __getattribute__(self, name):
                return getattr(object.__getattribute__(self, "target"), name)
        def create_proxy():
            return SynchronizedProxy(Scene())
        def get_name(scene):
            return scene.name
        node = caravel.task(get_name).bind(caravel.task(create_proxy, retries=0).bind())
        got = get_call_outcome(lambda: client.submit(node).result(TIMEOUT_S))
        report_case("N274 proxy with a lock", get_name(create_proxy()), got, allows_refusal=False)
    """,
}

if __name__ == "__main__":
    run_programs(PROGRAMS)
