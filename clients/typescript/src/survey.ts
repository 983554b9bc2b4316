// Asks several endpoints at once, without waiting for the silent ones.
export const SILENCE_TIMEOUT_MS = 500;
export const SURVEY_GROUP_SIZE = 4;

export interface SurveyOptions {
  /** The number of queries that start together. Another group follows a failure or a silence of all. */
  groupSize: number;
  /** If set, the first query runs alone, and the first group starts after its failure or this delay. */
  hedgeDelayMs?: number;
  requiredCount: number;
  /** Whether the other running queries get 500 ms more once requiredCount have succeeded. */
  awaitsOthers: boolean;
}

/** Returns the results of the queries that have succeeded by then. Slower queries continue. */
export function runSurvey<T>(queries: (() => Promise<T>)[], options: SurveyOptions): Promise<T[]> {
  return new Promise((resolve) => {
    const results: T[] = [];
    let [startedCount, runningCount] = [0, 0];
    let timer: NodeJS.Timeout | undefined;
    const finishSurvey = () => {
      clearTimeout(timer);
      resolve([...results]);
    };
    const addResult = (result: T) => {
      if (results.push(result) !== options.requiredCount) return;
      clearTimeout(timer);
      timer = setTimeout(finishSurvey, options.awaitsOthers ? SILENCE_TIMEOUT_MS : 0);
    };
    const endQuery = () => {
      if (--runningCount > 0) return;
      if (results.length >= options.requiredCount || startedCount >= queries.length) finishSurvey();
      else startGroup();
    };
    const startGroup = (groupSize = options.groupSize, delayMs = SILENCE_TIMEOUT_MS) => {
      clearTimeout(timer);
      for (const query of queries.slice(startedCount, (startedCount += groupSize))) {
        runningCount++;
        void query()
          .then(addResult, () => {})
          .then(endQuery);
      }
      if (startedCount < queries.length) timer = setTimeout(startGroup, delayMs);
    };
    if (queries.length === 0) finishSurvey();
    else if (options.hedgeDelayMs === undefined) startGroup();
    else startGroup(1, options.hedgeDelayMs);
  });
}
