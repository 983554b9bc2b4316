package scenario

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const example = `{"validators": 7, "operators": 3, "power": "zipf", "initial_release": 1,
	"events": [{"at_ms": 20000, "action": "upgrade", "release": 2, "target": {"operators": [0], "validators": [1]}},
	           {"at_ms": 5, "action": "heal"}]}`

func TestParseAppliesDefaultsAndResolvesTargets(t *testing.T) {
	scenario, err := Parse([]byte("\uFEFF" + example))
	require.NoError(t, err)
	require.EqualValues(t, 20, scenario.ActivationDelay)
	require.EqualValues(t, 1000, scenario.BlockIntervalMs)
	require.Equal(t, scenario.Power.GetValue(0), 4*scenario.Power.GetValue(3))
	events := scenario.ListEventsInOrder()
	require.Len(t, scenario.ResolveTarget(events[0].Target), 7)
	require.Equal(t, []int{0, 1, 3, 6}, scenario.ResolveTarget(events[1].Target))
}

func TestParseNamesTheInvalidField(t *testing.T) {
	withEvent := func(event string) string { return `{"validators": 4, "operators": 2, "events": [` + event + `]}` }
	for input, expected := range map[string]string{
		`{}`:                                      "validators is 0, expected 1 to 1024",
		`{"validators": 4} {}`:                    "after the JSON object",
		`{"validators": 4, "operator": 2}`:        `unknown field "operator"`,
		`{"validators": 4, "operators": 5}`:       "operators is 5, expected 1 to 4",
		`{"validators": 4, "initial_release": 9}`: "initial_release is 9",
		`{"validators": 2, "power": "even"}`:      `expected "equal", "zipf" or a list`,
		`{"validators": 2, "power": [1]}`:         "power has 1 elements",
		`{"validators": 2, "power": [1, 0]}`:      "power[1] is 0",

		withEvent(`{"action": "reboot"}`):                                      `events[0]: action is "reboot"`,
		withEvent(`{"action": "kill"}`):                                        "neither operators nor validators",
		withEvent(`{"at_ms": -1, "action": "heal"}`):                           "at_ms is -1",
		withEvent(`{"action": "start", "release": 2}`):                         "only with action upgrade",
		withEvent(`{"action": "upgrade", "target": {"operators": [0]}}`):       "release is 0",
		withEvent(`{"action": "kill", "target": {"operators": [2]}}`):          "target operator is 2, expected 0 to 1",
		withEvent(`{"action": "kill", "target": {"validators": [4]}}`):         "target validator is 4",
		withEvent(`{"action": "restore_disk", "target": {"validators": [3]}}`): "validator 3 has no earlier save_disk",

		withEvent(`{"action": "cut_links", "target": {"validators": [3]}}`):                              "peers has neither operators nor validators",
		withEvent(`{"action": "cut_links", "target": {"validators": [3]}, "peers": {"operators": [2]}}`): "peers operator is 2",
		withEvent(`{"action": "partition", "target": {"validators": [3]}, "one_way": true}`):             "only with action cut_links",
	} {
		_, err := Parse([]byte(input))
		require.ErrorContains(t, err, expected, input)
	}
}

func TestRollingUpgradeLeavesTimeForEachActivation(t *testing.T) {
	scenario := New(150, LatestRelease-2)
	scenario.Operators = 60
	require.ErrorContains(t, scenario.AddRollingUpgrade(time.Minute, 1), "needs at least 5m0s")
	require.NoError(t, scenario.AddRollingUpgrade(8*time.Minute, 1))
	require.NoError(t, scenario.Validate())

	releases := make([][]int, scenario.Validators)
	previousMs := int64(0)
	for _, event := range scenario.ListEventsInOrder() {
		require.GreaterOrEqual(t, event.AtMs, previousMs+2000)
		require.LessOrEqual(t, event.AtMs, int64(event.Release-scenario.InitialRelease)*240_000-30_000)
		previousMs = event.AtMs
		for _, index := range scenario.ResolveTarget(event.Target) {
			releases[index] = append(releases[index], event.Release)
		}
	}
	for _, actual := range releases {
		require.Equal(t, []int{LatestRelease - 1, LatestRelease}, actual)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Fuzz(func(t *testing.T, data []byte) {
		scenario, err := Parse(data)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(scenario)
		require.NoError(t, err)
		_, err = Parse(encoded)
		require.NoError(t, err)
	})
}
