/** A hash of the bundle. As a query, it keeps caches from mixing the files of two builds. */
declare const BUILD_ID: string;
